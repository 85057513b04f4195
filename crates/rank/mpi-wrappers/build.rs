//! Generates the wrappers from every `*.table` file under `src`. `src/functions.table` describes
//! the format.

use std::path::{Path, PathBuf};
use std::{env, fs};

const HANDLE_KINDS: [(&str, &str); 10] = [
    ("comm", "Communicator"),
    ("datatype", "Datatype"),
    ("errhandler", "ErrorHandler"),
    ("file", "File"),
    ("group", "Group"),
    ("info", "Info"),
    ("message", "Message"),
    ("op", "Operation"),
    ("request", "Request"),
    ("win", "Window"),
];

struct Function {
    name: String,
    handler: String,
    /// Expressions of type `Parameter`.
    parameters: Vec<String>,
    return_type: &'static str,
}

fn find_tables(directory: &Path, tables: &mut Vec<PathBuf>) {
    for entry in fs::read_dir(directory).expect("the source directory is readable") {
        let path = entry.expect("the source directory is readable").path();
        if path.is_dir() {
            find_tables(&path, tables);
        } else if path.extension().is_some_and(|extension| extension == "table") {
            tables.push(path);
        }
    }
}

fn parse_kind(name: &str) -> String {
    let kind = HANDLE_KINDS.iter().find(|(key, _)| *key == name);
    format!("Kind::{}", kind.unwrap_or_else(|| panic!("unknown parameter type `{name}`")).1)
}

fn parse_parameter(text: &str, has_large_counts: bool) -> String {
    let text = text.replace("count", if has_large_counts { "long" } else { "int" });
    let parameter = match text.trim_end_matches(']').split_once(['[', ':']) {
        Some(("new", kind)) => format!("NewHandle({})", parse_kind(kind)),
        Some(("ref", kind)) => format!("HandleReference({})", parse_kind(kind)),
        Some(("datatype", "send")) => "Datatypes(Length::Destinations)".into(),
        Some(("datatype", "receive")) => "Datatypes(Length::Sources)".into(),
        Some(("datatype", index)) => format!("Datatypes(Length::Argument({index}))"),
        Some(("int", index)) => format!("Array {{ element_size: 4, length_index: {index} }}"),
        Some(("long", index)) => format!("Array {{ element_size: 8, length_index: {index} }}"),
        Some(_) => panic!("unknown parameter type `{text}`"),
        None if text == "int" => "Integer".into(),
        None if text == "long" || text == "ptr" => "Word".into(),
        None if text == "weights" => "Weights".into(),
        None => format!("Handle({})", parse_kind(&text)),
    };
    format!("Parameter::{parameter}")
}

fn parse_line(line: &str, handler: &str, functions: &mut Vec<Function>) {
    let (flags, words): (Vec<_>, Vec<_>) =
        line.split_whitespace().partition(|word| word.starts_with('+'));
    let (name, parameters) = words.split_first().expect("a line begins with a name");
    let mut variants = vec![(name.to_string(), handler, &[][..])];
    if flags.contains(&"+collective") {
        let nonblocking_name = format!("I{}", name.to_lowercase());
        variants.push((nonblocking_name, "collective::start_nonblocking", &["new:request"]));
        let handler = "collective::create_persistent";
        variants.push((format!("{name}_init"), handler, &["info", "new:request"]));
    }
    let suffixes = if flags.contains(&"+c") { &["", "_c"][..] } else { &[""] };
    for (name, handler, extra_parameters) in variants {
        functions.extend(suffixes.iter().map(|suffix| {
            let parameters = parameters.iter().chain(extra_parameters);
            Function {
                name: format!("{name}{suffix}"),
                handler: handler.to_string(),
                parameters: parameters.map(|text| parse_parameter(text, *suffix == "_c")).collect(),
                return_type: if flags.contains(&"+double") { "f64" } else { "usize" },
            }
        }));
    }
}

fn format_wrapper(Function { name, handler, parameters, return_type }: &Function) -> String {
    let indices = || 0..parameters.len();
    let declarations: String = indices().map(|index| format!("word_{index}: usize, ")).collect();
    let arguments: String =
        indices().map(|index| format!("{}.decode(word_{index}), ", parameters[index])).collect();
    format!(
        "unsafe extern \"C-unwind\" fn wrap_{name}({declarations}) -> {return_type} {{
            let call = Call {{ function: Function::{name}, arguments: &[{arguments}] }};
            crate::{handler}(call).finish(move || (Function::{name}, [{arguments}]))
        }}\n"
    )
}

fn main() {
    println!("cargo::rerun-if-changed=src");
    let (mut tables, mut functions) = (Vec::new(), Vec::new());
    find_tables(Path::new("src"), &mut tables);
    tables.sort();
    for table in tables {
        let text = fs::read_to_string(table).expect("a table is UTF-8");
        let mut handler = "";
        for line in text.lines().filter(|line| !line.is_empty() && !line.starts_with('#')) {
            match line.strip_prefix('[').and_then(|line| line.split_once(']')) {
                Some((section, "")) => handler = section,
                Some((section, line)) => parse_line(line, section, &mut functions),
                None => parse_line(line, handler, &mut functions),
            }
        }
    }
    let join = |format: fn(&Function) -> String| functions.iter().map(format).collect::<String>();
    let source = format!(
        "#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Function {{ {variants} }}
        pub const FUNCTION_COUNT: usize = {count};
        impl Function {{
            pub const ALL: [Self; FUNCTION_COUNT] = [{all}];
            /// Returns the name without `MPI_`.
            pub fn get_name(self) -> &'static str {{ match self {{ {names} }} }}
            #[inline(always)]
            pub fn get_parameters(self) -> &'static [Parameter] {{ match self {{ {parameters} }} }}
            pub fn get_wrapper(self) -> usize {{ match self {{ {addresses} }} }}
        }}
        {wrappers}",
        count = functions.len(),
        variants = join(|function| format!("{},\n", function.name)),
        all = join(|function| format!("Self::{},\n", function.name)),
        names = join(|function| format!("Self::{0} => \"{0}\",\n", function.name)),
        parameters = join(|function| {
            format!("Self::{} => &[{}],\n", function.name, function.parameters.join(", "))
        }),
        addresses = join(|function| format!(
            "Self::{0} => wrap_{0} as *const () as usize,\n",
            function.name
        )),
        wrappers = join(format_wrapper),
    );
    let directory = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets OUT_DIR"));
    fs::write(directory.join("functions.rs"), source).expect("OUT_DIR is writable");
}
