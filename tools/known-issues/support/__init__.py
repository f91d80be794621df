"""Clusters, clients and faults for the expected failures."""
