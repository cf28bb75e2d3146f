#!/usr/bin/env bash
# The program in README.md is the example that the tests run.
source "$(dirname "$0")/../harness/guide.sh"
follow README.md
