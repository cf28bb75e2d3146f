#!/usr/bin/env bash
# interface#refused-posts: a model-made test of a send that follows a refused one, and shares only its
# first piece and its size. CONTROL=1: the first pieces differ too.
source "$(dirname "$0")/../harness/stores.sh"
build_test lines
run -n 2 -- ./test shared_prefix
verdict
