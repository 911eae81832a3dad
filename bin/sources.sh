# shellcheck shell=bash
# Sourced by the other scripts. Identifies the sources of the checkout $1.

# Prints a hash, by the command $2, of the names and contents of all files that a build depends on.
hash_sources() (
  cd "$1" || exit
  find pom.xml keymine-*/pom.xml keymine-*/src/main bin/{build,find-jdk.sh,print-version,sources.sh} packaging \
    \( -path keymine-testing/src/main -o -path keymine-benchmark/src/main \) -prune -o -type f -exec "$2" {} + | LC_ALL=C sort | "$2"
)

# Prints nothing in a copy that has no repository and is not from `git archive`.
find_commit() {
  git --git-dir "$1/.git" rev-parse --verify HEAD 2>/dev/null || sed -n '/^[0-9a-f]*$/p' "$1/bin/archived-commit"
}
