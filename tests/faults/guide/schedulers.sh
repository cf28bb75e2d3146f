#!/usr/bin/env bash
# The commands and programs of docs/guide/schedulers.md do what it says.
source "$(dirname "$0")/../harness/guide.sh"
follow docs/guide/schedulers.md
