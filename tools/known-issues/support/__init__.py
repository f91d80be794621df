"""Adapts the harness in tools/history-check to short scripts with their own layouts and faults."""
