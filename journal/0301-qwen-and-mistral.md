# Qwen2.5, Qwen3 and Mistral from the one definition

**Problem.** The 1B to 2B models that users would choose were refused. All three families are Llama's block with one change.

| Family | Change | Implementation |
|---|---|---|
| Qwen2 | Biases on queries, keys and values, but not on the attention's output | One flag in the shapes. Every path already treats a bias as optional. |
| Qwen3 | An RMS norm of each query and key head before the rotation | One new operation, `apply_head_norm`, in NumPy, PyTorch, both ONNX graphs and the kernels |
| Mistral | A sliding window | None. Within the window, attention is ordinary, so the window lowers `max_position_count`, and a longer step is refused. |

Qwen3's two norm weights are one canonical vector, as the three projections are one matrix. The kernel applies the existing norm kernels
to column slices. Putting the norm inside the attention kernel would save a copy of the projections, but would add a branch to the hottest code
of every other family.

**A wrong guess.** The first version clipped the gradient of that vector, like the other norms' in a gated model. That clipped honest steps:
the float32 gradient was 0.7% from autograd's. Without it, the test in which no degenerate upload may outweigh an honest step still passes.

## Checks

No Qwen or Mistral weights could be downloaded.

| Check | Result |
|---|---|
| Six random configurations against Transformers' logits | Within 1e-5 |
| Kernels against float64 autograd, with both of Qwen's changes | Float32 gradients within 2e-5; the other precisions within Llama's bounds |
| A device's first step on a running pool, against Transformers' loss on the source model | Within 0.01 for each family, at the default precision |
| Four random Qwen3 blocks of width 1,024, with 151,936 tokens and heads of 128 | 12.327 for the perturbed pass, against 12.317 unperturbed |
| Transformers' own Qwen2 and Llama tokenizer classes, whole and trimmed | The export's tokenizer gives the training ids. |

To have realistic weights, SmolLM2-135M-Instruct was copied into both Qwen layouts, with zero biases, or with norm weights equal to the
RMS of its own projections. Sixteen devices trained each for 50 steps on MaintNorm, with one server, default settings and 4,096 tokens of vocabulary.
Transformers scored the exports on 100 held-out notes.

| Layout | Tokens | Loss | Accuracy, % | Scalar agreement |
|---|---|---|---|---|
| Qwen2 | 25,003 | 6.30 to 2.21 | 9.5 to 57.4 | 0.98 |
| Qwen3 | 26,019 | 7.05 to 2.26 | 4.2 to 55.8 | 0.96 |

**Open.** Real Qwen weights may have far larger key biases or norm weights than these. Their effect on int8 products and on the clipping of
attention scores is unmeasured. The `noisy_scalars` warning would show a loss of precision, and `pool.precision = "bfloat16"` is the remedy.
