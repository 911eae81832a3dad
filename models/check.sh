#!/usr/bin/env bash
# Model-checks rejoin.pml exhaustively in each configuration below, and fails unless every outcome
# is the expected one. Needs spin and gcc. An argument restricts the run to matching names.
# The whole table takes about five minutes and 3 GB.
set -euo pipefail
model="$(cd "$(dirname "$0")" && pwd)/rejoin.pml"
name_filter="${1:-}"
build_directory="$(mktemp -d)"
trap 'rm -rf "$build_directory"' EXIT
cd "$build_directory"
cp "$model" .
exit_status=0

while read -r name expected members candidates terms restarts any power_cuts lost old guard damaged forced; do
  [[ "$name" == *"$name_filter"* ]] || continue
  spin -a -DMEMBERS="$members" -DCANDIDATES="$candidates" -DTERMS="$terms" -DRESTARTS="$restarts" \
    -DPOWER_CUTS="$power_cuts" -DLOST_DISKS="$lost" -DOLD_DISKS="$old" -DGUARD="$guard" \
    -DANY_ROLE="$any" -DDAMAGED="$damaged" -DFORCED="$forced" rejoin.pml
  gcc -O2 -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=${MEMLIM:-8000} -o pan pan.c
  ./pan -n -m100000 -w24 >output || true
  if grep -q 'assertion violated' output; then
    actual=violation
  elif grep -q 'errors: 0' output && ! grep -qE 'Search not completed|depth too small' output; then
    actual=safe
  else
    actual=incomplete
  fi
  echo "$name: $actual (expected $expected), $(awk '/states, stored/ {print $1}' output) states"
  [[ "$actual" == "$expected" ]] || exit_status=1
done < <(grep -v '^#' <<'TABLE'
# name                    expected  members candidates terms restarts any power_cuts lost old guard damaged forced
three-no-guard            violation 3       3          2     1        1   0          1    1   0     0       0
three-intact-disks        safe      3       3          3     2        1   0          0    0   0     0       0
three-guard-power-cut     safe      3       3          2     1        1   1          1    1   2     0       0
three-guard-two-restarts  safe      3       3          2     2        1   0          1    1   2     0       0
three-guard-three-terms   safe      3       3          3     1        1   0          1    1   2     0       0
three-guard-damaged       safe      3       3          2     2        1   0          1    1   2     1       0
three-guard-two-damaged   violation 3       3          2     2        1   0          2    2   2     1       0
three-forced-intact-disks safe      3       3          2     1        1   1          0    0   2     0       1
three-forced-one-lost     violation 3       3          2     1        1   0          1    1   2     0       1
five-fence-only           violation 5       2          2     1        1   0          1    0   1     0       0
five-guard-one-lost       safe      5       2          2     1        1   0          1    1   2     0       0
five-guard-two-old        safe      5       2          2     2        0   0          2    2   2     0       0
five-guard-two-damaged    safe      5       2          2     2        0   0          2    2   2     1       0
five-forced-two-old       violation 5       2          2     2        0   0          2    2   2     0       1
TABLE
)
exit "$exit_status"
