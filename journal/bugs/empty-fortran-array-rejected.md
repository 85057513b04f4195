# An empty Fortran array was taken for an assumed-size one

## Found by
tester of open leads

## Symptom
`respare_protect` of `a(5:3)` returned -1.

## Cause
gfortran gives both the extent -1.

## Fix
Images accept it. Unprotected runs do not, because they must still reject an assumed-size array. Under regions the descriptors are equal, and accepting would silently drop an assumed-size array, so the error names both cases. With gfortran 12 they are equal byte for byte, with and without `bind(c)`. One interface per array rank would separate them, but would reject assumed-rank arguments that compile today.

Left: With --snapshot regions and gfortran, an empty array whose last upper bound is its lower bound minus 2 is still rejected.

## Cost
None.

## Test
The case `empty-fortran-array-rejected`.
