# shellcheck shell=bash
# What the test and lint scripts share.

# Runs a command, and says how long it took.
stage() {
  local name=$1 began=$SECONDS
  echo "== $name"
  "${@:2}"
  echo "== $name took $((SECONDS - began)) s" | tee -a "${HARROW_STAGE_TIMES:-/dev/null}"
}

# Installs these packages on Debian or Ubuntu, and elsewhere asks for them.
install_packages() {
  if ! command -v apt-get >/dev/null; then
    echo "this needs $*: install that, and run it again" >&2
    exit 1
  fi
  echo "installing $*"
  local as_root=()
  [ "$(id -u)" = 0 ] || as_root=(sudo)
  "${as_root[@]}" apt-get update -qq
  "${as_root[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends "$@"
}

install_node_modules() {
  command -v npm >/dev/null || install_packages nodejs npm
  npm ci --prefix tests/browser --no-audit --no-fund
}
