"""The transformer: its definition, its fused kernels and its Hugging Face counterparts."""
