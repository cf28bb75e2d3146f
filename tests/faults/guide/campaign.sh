#!/usr/bin/env bash
# The commands and programs of docs/guide/campaign.md do what it says.
# Busy: its ranks replay a graph.
source "$(dirname "$0")/../harness/guide.sh"
follow docs/guide/campaign.md
