#!/usr/bin/env bash
# The commands and programs of docs/guide/workload.md do what it says.
# Busy: its ranks replay a graph.
source "$(dirname "$0")/../harness/guide.sh"
follow docs/guide/workload.md
