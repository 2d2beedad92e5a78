#!/usr/bin/env bash
# Usage: starvation.sh BIN_DIRECTORY
# Runs starvation.json on two cores, beside 24 busy loops per core from 20 s to 50 s of the measured interval.
# Exit code: 0 if lookups are complete within 10 s afterwards, 1 if not, 2 if the run failed.
set -u
output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT
read -ra cores < <(taskset -cp $$ | sed 's/.*: //' | tr , '\n' | awk -F- '{for (core = $1; core <= $NF; core++) printf "%d ", core}')
taskset -c "${cores[0]},${cores[1]}" "$1/cohortnet-bench" run "${0%.sh}.json" --output "$output_directory" --set timing.window=1s &>"$output_directory/run.log" &
until grep -qs phase=measurement "$output_directory/run.log"; do
  kill -0 $! 2>/dev/null || { tail -1 "$output_directory/run.log" && exit 2; }
  sleep 0.2
done
sleep 20
for core in "${cores[@]:0:2}"; do
  for _ in {1..24}; do timeout 30 taskset -c "$core" sh -c 'while :; do :; done' & done
done
wait
recovery_seconds=$(jq '[(.windows[] | select(.partial_count + .refused_count > 0) | .start_seconds + 1 - 50), 0] | max | ceil' "$output_directory/report.json") || exit 2
verdict=PASS
if ((recovery_seconds > 10)); then
  echo "FAIL: lookups failed until $recovery_seconds s after the starvation" && exit 1
fi
echo "lookups were complete $recovery_seconds s after the starvation" || verdict=FAIL
echo "$verdict: lookups failed until $recovery_seconds s after the starvation"
[[ $verdict == PASS ]]
