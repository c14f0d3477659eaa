#!/bin/sh
# Plots latency and version through a trial's rollouts. It needs jq and gnuplot.
#
#   docs/plots/cut.sh report.json FROM_S TO_S > cut.svg
set -eu
report=$1 from=$2 to=$3
first=$(jq '.rollouts[0].version' "$report")
{
  echo '$seconds << END'
  jq -r --argjson v "$first" '.seconds | to_entries[] | .value as $s
    | [.key, $s.p50_ms // "NaN", $s.p99_ms // "NaN", ($s.versions["\($v - 1)"] // 0), ($s.versions["\($v)"] // 0)] | join(" ")' "$report"
  echo END
  cat <<END
set terminal svg size 900,520 font "sans,13" background "white"
set multiplot layout 2,1
set xrange [$from:$to]
set lmargin 10
set grid ytics lc "#dddddd"
set border 3
set tics nomirror
END
  jq -r '.rollouts[0] | ([.at_s, "deploy"], [.at_s + .to_cut_s, "cut"], [.at_s + .to_exit_s, "drained"])
    | "set arrow from \(.[0]), graph 0 to \(.[0]), graph 1 nohead dt 2 lc \"#666666\"; set label \"\(.[1])\" at \(.[0]), graph 1.05 \(if .[1] == "cut" then "right" else "left" end)"' "$report"
  cat <<END
set tmargin 2
set ylabel "booking latency, ms"
set yrange [0:*]
set key top left horizontal
plot \$seconds using 1:3 with lines lw 2 lc "#c0392b" title "p99", "" using 1:2 with lines lw 2 lc "#444444" title "p50"
unset label
set tmargin 1
set ylabel "1,000 responses/s"
set xlabel "seconds"
set key center left vertical
plot \$seconds using 1:(\$4/1000) with steps lw 2 lc "#2c6fbb" title "blue", "" using 1:(\$5/1000) with steps lw 2 lc "#2e9e5b" title "green"
END
} | gnuplot
