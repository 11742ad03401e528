#!/bin/sh
# Installs swarmpipe for this user, and starts a worker now and at each login. It needs no Python and no administrator.
# Usage: sh install.sh INVITE [--auto-update | --no-auto-update] [--foreground] [the options of `swarmpipe join`]
# Everything is inside functions, so that a truncated download runs nothing.
set -eu

exit_with_error() {
    echo "swarmpipe: error: $1" >&2
    exit 1
}

quote_word() {
    printf "'%s'" "$(printf %s "$1" | sed "s/'/'\\\\''/g")"
}

ask_for_consent() {
    (: </dev/tty) 2>/dev/null || exit_with_error "there is no terminal to ask about updates; add --auto-update or --no-auto-update"
    echo "The run's operator signs new releases, which this machine can install and run by itself."
    printf "Without them, it stops earning when the run needs a new release. Install updates automatically? [yes/no] "
    while read -r answer </dev/tty; do
        case $answer in
            [yY] | [yY][eE][sS]) updates=yes && return ;;
            [nN] | [nN][oO]) updates=no && return ;;
        esac
        printf "Type yes or no: "
    done
    exit_with_error "no answer about updates"
}

download_build() {
    digest=
    for pair in $digests; do
        [ "${pair%=*}" != "$platform" ] || digest=${pair#*=}
    done
    [ -n "$digest" ] || exit_with_error "release $version has no build for $platform; tell the run's operator"
    echo "Downloading swarmpipe $version for $platform"
    source_url=$url/$digest.swarmpipe-$version-$platform.tar.gz
    curl -fsSL --retry 3 -o "$partial/archive" "$source_url" || exit_with_error "cannot download $source_url"
    actual=$(if command -v sha256sum >/dev/null; then sha256sum; else shasum -a 256; fi <"$partial/archive")
    [ "${actual%% *}" = "$digest" ] || exit_with_error "the download has another SHA-256 than the release; nothing was installed"
    mkdir "$partial/build"
    tar -xzf "$partial/archive" -C "$partial/build"
}

delete_partial() {
    trap '' HUP INT TERM
    [ -e "$build" ] || [ ! -e "$partial/replaced" ] || mv "$partial/replaced" "$build"
    rm -rf "$partial"
    # rmdir removes only what is empty, as after a refused first installation.
    rmdir "$program/builds" "$program" 2>/dev/null || true
    [ -z "$is_new_directory" ] || rmdir "$directory" 2>/dev/null || true
}

# Each file is complete and durable before it gets its name.
install_build() {
    printf %s @ROOT@ >"$partial/root.json"
    printf %s "$version" >"$partial/current"
    printf %s @COMMAND@ >"$partial/swarmpipe"
    chmod +x "$partial/swarmpipe"
    sync -f "$partial" 2>/dev/null || sync
    [ ! -e "$build" ] || mv "$build" "$partial/replaced"
    mv "$partial/build" "$build"
    mv -f "$partial/root.json" "$partial/current" "$partial/swarmpipe" "$program"
    rm -rf "$partial"
    if [ ! -e "$HOME/.local/bin/swarmpipe" ]; then
        { mkdir -p "$HOME/.local/bin" && ln -sf "$program/swarmpipe" "$HOME/.local/bin/swarmpipe"; } 2>/dev/null || true
    fi
}

main() {
    version=@VERSION@ url=@URL@ digests=@DIGESTS@
    platform=$(printf %s-%s "$(uname -s)" "$(uname -m)" | tr '[:upper:]' '[:lower:]')
    directory=${SWARMPIPE_DIRECTORY:-$HOME/.swarmpipe} updates='' is_foreground='' previous=''
    [ $# -gt 0 ] || [ -n "${SWARMPIPE_INVITE:-}" ] || exit_with_error "give your invite as the first argument"
    for word do
        shift
        [ "$previous" != --directory ] || word=--directory=$word
        case $word in
            --directory=*) directory=${word#*=} ;;
            --directory) ;;
            --di*) exit_with_error "write --directory in full, instead of $word" ;;
            -h | --help) exit_with_error "usage: sh install.sh INVITE [--auto-update | --no-auto-update] [--foreground] [the options of swarmpipe join]" ;;
            --auto-update) updates=yes ;;
            --no-auto-update) updates=no ;;
            --foreground) is_foreground=yes ;;
            *) set -- "$@" "$word" ;;
        esac
        previous=$word
    done
    [ "$previous" != --directory ] && [ -n "$directory" ] || exit_with_error "--directory needs a path"
    case $directory in
        \~ | \~/*) directory=$HOME${directory#?} ;; # A shell does not expand --directory=~/PATH.
    esac
    [ -n "$updates" ] || ask_for_consent

    is_new_directory=$([ -e "$directory" ] || echo yes)
    (umask 077 && mkdir -p "$directory/program/builds")
    directory=$(CDPATH='' cd "$directory" && pwd)
    program=$directory/program
    build=$program/builds/$version
    partial=$(mktemp -d "$program/builds/partial-XXXXXX")
    trap delete_partial EXIT
    trap 'exit 1' HUP INT TERM
    download_build
    "$partial/build/bin/python3" -I -m swarmpipe volunteer self-test --directory "$directory" >/dev/null ||
        exit_with_error "the build does not work on this machine"
    "$partial/build/bin/python3" -I -m swarmpipe volunteer check-install ${is_foreground:+--foreground} --directory "$directory" "$@"
    install_build
    [ "$updates" = no ] || set -- "$@" --auto-update "$program/root.json"

    echo "Installed. To see and control the worker: $(quote_word "$program/swarmpipe") volunteer open"
    [ -z "$is_foreground" ] || exec "$program/swarmpipe" join --directory "$directory" "$@"
    "$program/swarmpipe" volunteer install --directory "$directory" "$@"
}

main "$@"
