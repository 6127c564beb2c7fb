"""What the members of a round send each other once it has a plan: gradients, updates and scores."""
