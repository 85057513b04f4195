# Builds the examples against the library in LIBRARY_DIRECTORY:
#   make -C examples [MPICC=mpicc.mpich MPIFC=mpifort.mpich] [BUILD_DIRECTORY=...]
MPICC ?= mpicc
MPIFC ?= mpifort
CFLAGS ?= -O2 -std=c99 -Wall -Wextra
FFLAGS ?= -O2
LIBRARY_DIRECTORY ?= $(abspath ../target/release)
BUILD_DIRECTORY ?= ../target/examples

examples := registered_arrays restart_files
libraries := -L$(LIBRARY_DIRECTORY) -Wl,-rpath,$(LIBRARY_DIRECTORY) -lrespare

.PHONY: all
all: $(BUILD_DIRECTORY)/c_unmodified $(examples:%=$(BUILD_DIRECTORY)/c_%) $(examples:%=$(BUILD_DIRECTORY)/fortran_%)

$(BUILD_DIRECTORY)/c_unmodified: libraries :=

$(BUILD_DIRECTORY)/c_%: c/%.c c/lattice.c c/lattice.h ../include/respare.h
	mkdir -p $(@D)
	$(MPICC) $(CFLAGS) -I../include $(filter %.c,$^) -o $@ $(libraries)

$(BUILD_DIRECTORY)/fortran_%: ../include/respare.f90 fortran/lattice.f90 fortran/%.f90
	mkdir -p $@.modules
	cd $@.modules && $(MPIFC) $(FFLAGS) $(abspath $^) -o $(abspath $@) $(libraries)
