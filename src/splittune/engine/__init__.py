"""The kernels, optimizer and schedule that train the back."""
