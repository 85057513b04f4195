/* Stands in for another build of a numerical library. */
double cbrt(double value) { return value + 1; }
