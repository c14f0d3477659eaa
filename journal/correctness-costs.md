# What the fixes for correctness cost

Each bug's own file in [bugs](bugs) gives its cost in availability and in formats. This page holds the timings.
