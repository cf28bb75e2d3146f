#!/usr/bin/env bash
# Lost commits, split jobs, and two runs on one folder.
source "$(dirname "${BASH_SOURCE[0]}")/../harness/base.sh"

scenario() { steps keeper_lab launched_jobs; }
