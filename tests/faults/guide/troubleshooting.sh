#!/usr/bin/env bash
# The commands and programs of docs/guide/troubleshooting.md do what it says.
source "$(dirname "$0")/../harness/guide.sh"
follow docs/guide/troubleshooting.md
