# Int16 forward passes
