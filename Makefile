# make install PREFIX=$HOME/.local
#
# Installs the programs, the libraries, the C header, the source of the Fortran module, the
# pkg-config and CMake files and the shell completions. DESTDIR stages a package.
#
# make tarball, make deb
#
# Build a package with the same files in PACKAGE_DIRECTORY.
PREFIX ?= /usr/local
CARGO ?= cargo
RELEASE_DIRECTORY ?= $(or $(CARGO_TARGET_DIR),target)/release
PACKAGE_DIRECTORY ?= $(or $(CARGO_TARGET_DIR),target)/package

version := $(shell sed -n 's/^version = "\(.*\)"/\1/p' Cargo.toml)
root := $(DESTDIR)$(PREFIX)
substitute := sed 's/@VERSION@/$(version)/'
completions := "$(RELEASE_DIRECTORY)/respare" completions
package_name := respare-$(version)-$(shell uname -m)
staging := $(PACKAGE_DIRECTORY)/staging

.PHONY: build install install-built tarball deb stage-package

build:
	$(CARGO) build --release --locked

install: build
	$(MAKE) install-built

# Installs without building, for example as another user.
install-built:
	install -D -t "$(root)/bin" "$(RELEASE_DIRECTORY)/respare" "$(RELEASE_DIRECTORY)/respare-ocean"
	install -D -t "$(root)/lib" "$(RELEASE_DIRECTORY)/librespare.so"
	install -D -m 644 -t "$(root)/lib" "$(RELEASE_DIRECTORY)/librespare.a"
	install -D -m 644 -t "$(root)/include" include/respare.h include/respare.f90
	install -D -m 644 -t "$(root)/lib/cmake/respare" packaging/respare-config.cmake
	install -d "$(root)/lib/pkgconfig" "$(root)/share/bash-completion/completions" \
		"$(root)/share/zsh/site-functions" "$(root)/share/fish/vendor_completions.d"
	$(substitute) packaging/respare.pc.in > "$(root)/lib/pkgconfig/respare.pc"
	$(substitute) packaging/respare-config-version.cmake.in \
		> "$(root)/lib/cmake/respare/respare-config-version.cmake"
	$(completions) bash > "$(root)/share/bash-completion/completions/respare"
	$(completions) zsh > "$(root)/share/zsh/site-functions/_respare"
	$(completions) fish > "$(root)/share/fish/vendor_completions.d/respare.fish"
	install -D -m 644 -t "$(root)/share/doc/respare" README.md LICENSE
	install -D -m 644 -t "$(root)/share/doc/respare/docs" docs/*
	tar --create examples | tar --extract --no-same-owner --directory "$(root)/share/doc/respare"
	sed -i -e 's|\.\./include|../../../../include|g' -e 's|\.\./target/release|../../../../lib|' \
		-e 's|\.\./target/examples|$$(PWD)/respare-examples|' "$(root)/share/doc/respare/examples/Makefile"

stage-package: build
	rm -rf "$(staging)"
	umask 022 && $(MAKE) install-built DESTDIR="$(staging)" PREFIX=/usr
	strip --strip-debug "$(staging)"/usr/bin/* "$(staging)"/usr/lib/librespare.*

tarball: stage-package
	tar --create --gzip --owner=0 --group=0 --file "$(PACKAGE_DIRECTORY)/$(package_name).tar.gz" \
		--directory "$(staging)" --transform 's/^usr/$(package_name)/' usr

deb: stage-package
	install -d "$(staging)/DEBIAN"
	$(substitute) packaging/debian-control.in | sed -e "s/@ARCHITECTURE@/$$(dpkg --print-architecture)/" \
		-e "s/@LIBC_VERSION@/$$(getconf GNU_LIBC_VERSION | cut -d ' ' -f 2)/" > "$(staging)/DEBIAN/control"
	dpkg-deb -Zgzip --root-owner-group --build "$(staging)" "$(PACKAGE_DIRECTORY)"
