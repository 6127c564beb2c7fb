"""The `splittune` command: one module per subcommand, which parses arguments and prints results."""
