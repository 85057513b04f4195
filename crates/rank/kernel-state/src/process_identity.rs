//! Compares the credentials and the namespaces of a process with those of its agent.

use std::collections::HashSet;
use std::io;

use respare_rank_ipc::process_identity::{Capabilities, ProcessIdentity};

use crate::error::{Context, Obstacle};
use crate::proc_file::{ProcFile, parse_number};

const RESTORED_NAMESPACES: [(&str, i32); 4] = [
    ("ns/mnt", libc::CLONE_NEWNS),
    ("ns/uts", libc::CLONE_NEWUTS),
    ("ns/ipc", libc::CLONE_NEWIPC),
    ("ns/cgroup", libc::CLONE_NEWCGROUP),
];
const REFUSED_LINKS: [&str; 4] = ["root", "ns/net", "ns/pid", "ns/user"];
/// The agent loses such a mount when an automounter removes it, and a private namespace does not.
const AUTOMOUNTED_TYPES: [&str; 3] = ["autofs", "nfs", "nfs4"];

fn refuse_attribute(name: &str) -> Obstacle {
    Obstacle::permanent(format!(
        "differs from its agent in the attribute {name}; change that before `respare run`"
    ))
}

fn parse_ids(status: &ProcFile, key: &str) -> io::Result<Vec<u32>> {
    let words = status.list_values(key).flat_map(str::split_whitespace);
    words.map(|word| parse_number(Some(word), 10).map(|id| id as u32)).collect()
}

fn parse_capabilities(status: &ProcFile) -> io::Result<Capabilities> {
    Ok(Capabilities {
        inheritable: status.get_number("CapInh", 16)?,
        permitted: status.get_number("CapPrm", 16)?,
        effective: status.get_number("CapEff", 16)?,
        bounding: status.get_number("CapBnd", 16)?,
        ambient: status.get_number("CapAmb", 16)?,
    })
}

/// Returns the device, the root and the mount point of each mount.
fn list_mounts(process_id: i32) -> io::Result<HashSet<[String; 3]>> {
    let table = ProcFile::read(format!("/proc/{process_id}/mountinfo"))?;
    let parse_line = |line: &str| {
        let file_system = line.split_once(" - ")?.1.split(' ').next()?;
        let fields = Vec::from_iter(line.split(' ').skip(2).take(3).map(String::from));
        fields.try_into().ok().filter(|_| !AUTOMOUNTED_TYPES.contains(&file_system))
    };
    Ok(table.get_text().lines().filter_map(parse_line).collect())
}

/// Leaves `host_name` to [`add_host_name`]. An obstacle is a difference that a restore cannot reproduce.
pub fn read_identity(process_id: i32, agent_id: i32) -> Result<ProcessIdentity, Obstacle> {
    let (ids, action) = ([process_id, agent_id], "read its credentials");
    let [status, agent_status] = ids.map(|id| ProcFile::read(format!("/proc/{id}/status")));
    let statuses = [status.context(action)?, agent_status.context(action)?];
    let find_other_ids = |key| {
        let [own_ids, agent_ids] = statuses.each_ref().map(|status| parse_ids(status, key));
        let (own_ids, agent_ids) = (own_ids.context(action)?, agent_ids.context(action)?);
        Ok::<_, Obstacle>((own_ids != agent_ids).then_some(own_ids))
    };
    let is_different = |name: &str| {
        let targets = ids.map(|id| rustix::fs::readlink(format!("/proc/{id}/{name}"), Vec::new()));
        matches!(targets, [Ok(target), Ok(agent_target)] if target != agent_target)
    };
    let [capabilities, agent_capabilities] = statuses.each_ref().map(parse_capabilities);
    let (capabilities, agent_capabilities) =
        (capabilities.context(action)?, agent_capabilities.context(action)?);
    let (group_ids, supplementary_group_ids) = (find_other_ids("Gid")?, find_other_ids("Groups")?);
    let namespaces = RESTORED_NAMESPACES.into_iter().filter(|(name, _)| is_different(name));
    let namespace_flags = namespaces.fold(0, |flags, (_, flag)| flags | flag);
    if find_other_ids("Uid")?.is_some() {
        return Err(refuse_attribute("Uid"));
    } else if let Some(name) = REFUSED_LINKS.into_iter().find(|name| is_different(name)) {
        return Err(refuse_attribute(name));
    } else if capabilities.permitted & !agent_capabilities.permitted != 0 {
        return Err(refuse_attribute("CapPrm"));
    } else if !rustix::process::geteuid().is_root() {
        // Only a privileged program can have made these changes.
        if group_ids.is_some() || supplementary_group_ids.is_some() {
            return Err(refuse_attribute("Gid"));
        } else if let Some((name, _)) =
            RESTORED_NAMESPACES.iter().find(|it| namespace_flags & it.1 != 0)
        {
            return Err(refuse_attribute(name));
        }
    } else if namespace_flags & libc::CLONE_NEWNS != 0 {
        let [mounts, agent_mounts] = ids.map(|id| list_mounts(id).context("list the mounts"));
        if let Some([_, _, path]) = mounts?.difference(&agent_mounts?).next() {
            return Err(Obstacle::permanent(format!(
                "has a mount at {path} that its agent lacks; mount that before `respare run`"
            )));
        }
    }
    Ok(ProcessIdentity {
        namespace_flags: namespace_flags as u32,
        host_name: None,
        group_ids: group_ids.and_then(|ids| ids.first_chunk().copied()),
        supplementary_group_ids,
        capabilities: (capabilities != agent_capabilities).then_some(capabilities),
        has_no_new_privileges: statuses[0].get_number("NoNewPrivs", 10).is_ok_and(|it| it != 0),
    })
}

/// `own_name` is what the process itself reads. It is kept only if the wrapper has chosen it.
pub fn add_host_name(identity: &mut ProcessIdentity, own_name: &[u8], agent_name: &[u8]) {
    let has_namespace = identity.namespace_flags & libc::CLONE_NEWUTS as u32 != 0;
    identity.host_name = (has_namespace && own_name != agent_name).then(|| own_name.into());
}
