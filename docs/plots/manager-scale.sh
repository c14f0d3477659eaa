#!/bin/sh
# Plots the leading manager's cost against the size of the fleet. It needs gnuplot.
#
#   for n in 100 600 1000 2500 5000; do go test ./internal/manager -run 'Scale$' -v -fleet $n; done > scale.txt
#   docs/plots/manager-scale.sh scale.txt > manager-scale.svg
set -eu
{
  for phase in steady rollout; do
    echo "\$$phase << END"
    # machines, cores, MiB, sockets, bytes/s a machine
    sed -nE "s|.* ([0-9]+) machines, $phase .*leader ([0-9.]+) cores, +([0-9]+) MiB, +([0-9]+) sockets, +([0-9]+) B/s.*|\1 \2 \3 \4 \5|p" "$1" | sort -n
    echo END
  done
  for phase in reconnect killed frozen; do
    echo "\$$phase << END"
    # machines, seconds of lease
    sed -nE "s|.* ([0-9]+) machines, [a-z]+ $phase .*lease left (-?[0-9.]+)s|\1 \2|p" "$1" | sort -n
    echo END
  done
  cat <<'END'
set terminal svg size 900,560 font "sans,13" background "white"
set multiplot layout 2,2
set xrange [0:5200]
set yrange [0:*]
set xlabel "machines"
set grid ytics lc "#dddddd"
set border 3
set tics nomirror
set offsets 0, 0, graph 0.1, 0
set style data linespoints
set linetype 1 lw 2 pt 7 ps 0.6 lc "#c0392b"
set linetype 2 lw 2 pt 7 ps 0.6 lc "#444444"
set key bottom right
set title "leader's CPU, cores (of 2)"
plot $rollout using 1:2 title "in a rollout", $steady using 1:2 title "steady"
unset key
set title "leader's memory, MiB"
plot $rollout using 1:3, $steady using 1:3
set title "leader's traffic for each machine, kB/s"
plot $rollout using 1:($5/1000), $steady using 1:($5/1000)
set linetype 3 lw 2 pt 7 ps 0.6 lc "#2471a3"
set key bottom left
set yrange [0:10]
set title "least lease left, s (7.5 is undisturbed)"
plot $reconnect title "all reconnect", $killed title "leader killed", $frozen title "leader frozen"
END
} | gnuplot
