# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME as a JDK 25, or exits with a one-line message.
find_jdk() {
  local candidate
  for candidate in "${JAVA_HOME:-}" /usr/lib/jvm/* /usr/java/* /opt/java/* /opt/jdk* \
    "${HOME:-}"/.sdkman/candidates/java/* /Library/Java/JavaVirtualMachines/*/Contents/Home; do
    if [[ -r $candidate/release && $'\n'$(<"$candidate/release") == *$'\nJAVA_VERSION="25'* ]]; then
      export JAVA_HOME=$candidate
      return
    fi
  done
  echo "keymine: JDK 25 not found; install it from https://adoptium.net or set JAVA_HOME" >&2
  exit 1
}
find_jdk
