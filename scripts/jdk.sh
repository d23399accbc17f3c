# Sourced by the entry scripts: points JAVA_HOME at a JDK 25, or says how to get one.
is_jdk_25() { [ -x "$1/bin/javac" ] && grep -qs '^JAVA_VERSION="25' "$1/release"; }

find_jdk_25() {
  local on_path candidate
  on_path=$(dirname "$(dirname "$(readlink -f "$(command -v javac || echo /none)")")")
  for candidate in "${JAVA_HOME:-}" "$on_path" /usr/lib/jvm/* /opt/*jdk* "$HOME"/.sdkman/candidates/java/*; do
    if is_jdk_25 "$candidate"; then echo "$candidate"; return; fi
  done
  echo "hitless needs a JDK 25 and found none. Install one (the package openjdk-25-jdk, or" >&2
  echo "Temurin 25 from https://adoptium.net), or set JAVA_HOME to where yours is." >&2
  return 1
}

JAVA_HOME=$(find_jdk_25) || exit 1
export JAVA_HOME PATH="$JAVA_HOME/bin:$PATH"
