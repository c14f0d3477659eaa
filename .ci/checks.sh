# Runs checks side by side, each on cores of its own, so that none can starve another.
# A script sources this, calls `check` for each, longest first, and then `finish`.
# Its first argument, if any, is the directory for the logs. It may set `limit`, the minutes after
# which a check is ended, and `prints`, to have each log printed as its check ends.

out=${1:-$(mktemp -d)}
mkdir -p "$out"
echo "The logs are in $out"

free=()
for range in $(taskset -cp $$ | sed 's/.*: //; s/,/ /g'); do
  free+=($(seq "${range%-*}" "${range#*-}"))
done
allowed=${#free[@]}
names=() limit=${limit:-240} prints=${prints:-}
declare -A held=() # the cores of each running check, by its process id

# check NAME CORES COMMAND... starts the command once that many cores are free.
# A host with fewer gives it all that it has, so there the checks run in series.
check() {
  local name=$1 wanted=$(($2 < allowed ? $2 : allowed))
  shift 2
  while ((${#free[@]} < wanted)); do reclaim; done
  local cores="${free[*]:0:wanted}"
  free=("${free[@]:wanted}")
  names+=("$name")
  echo "....  $name has not ended" >"$out/$name.verdict"
  record "$name" "${cores// /,}" "$@" &
  held[$!]=$cores
}

# record runs one check, and writes its log and its verdict.
record() {
  local name=$1 cores=$2 began=$SECONDS verdict=ok TIMEFORMAT='%0R s, CPU %0U+%0S s' took
  shift 2
  echo "at $began s, $name starts on cores $cores"
  echo "== $name: $*" >"$out/$name.log"
  # Bash has what it starts in the background ignore Ctrl-C, and env undoes that.
  took=$({ time env --default-signal=INT,QUIT timeout --foreground -v -k 1m "${limit}m" taskset -c "$cores" "$@" >>"$out/$name.log" 2>&1; } 2>&1) || verdict=FAIL
  if ((SECONDS - began > limit * 30)); then took+=", over half of its limit"; fi
  printf '%-4s  %-20s from %4d s for %s\n' "$verdict" "$name" "$began" "$took" >"$out/$name.verdict"
  if [[ $prints ]]; then flock "$out" cat "$out/$name.log" "$out/$name.verdict"; fi
}

# reclaim takes back the cores of the checks that have ended, or else waits a moment.
reclaim() {
  sleep 0.2
  for pid in "${!held[@]}"; do
    if [[ ! -e /proc/$pid ]]; then
      free+=(${held[$pid]})
      unset "held[$pid]"
    fi
  done
}

# finish waits for every check, prints the verdicts, and fails if any check did.
finish() {
  wait
  local verdicts=$(for name in "${names[@]}"; do cat "$out/$name.verdict"; done)
  echo "$verdicts"
  echo "in all, $SECONDS s on $allowed cores"
  ! grep -qv '^ok ' <<<"$verdicts"
}
