#!/usr/bin/env bash
# The commands and programs of docs/guide/faults.md do what it says.
source "$(dirname "$0")/../harness/guide.sh"
follow docs/guide/faults.md
