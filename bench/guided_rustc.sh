#!/bin/sh
# The compiler's wrapper for guided_build.py. It compiles the crates that compute on keys as a plain build does, since a
# profile could lead the compiler to turn a constant-time choice into a branch.
case ${CARGO_CRATE_NAME:-} in
tallow_engine | tallow_curve | secp256k1* | subtle)
    for argument; do
        shift
        case $argument in
        -Cprofile-*) ;;
        *) set -- "$@" "$argument" ;;
        esac
    done
    ;;
esac
exec "$@"
