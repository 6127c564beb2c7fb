"""Starting a member, bringing it to the committed version, and exporting that version."""
