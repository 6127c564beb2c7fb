# Huge activations of a gated MLP buried its output matrix's gradient in rounding noise

**Symptom.** With one column of a gated MLP's input matrix 100 times as large as the others, the gradient of its output matrix differed from float32's by 132%.

**Cause.** An operand of a weight gradient has one scale for each column of a microbatch. A gated MLP is quadratic, so some tokens had far larger inputs than others, and
the next norm made their gradients as much smaller. Those gradients were rounded with the other tokens' scale, and the error was multiplied by the huge inputs.

**Fix.** Before packing, each token's inputs are divided by their norm, and its gradients are multiplied by it. The clipping already computed that norm (0215). The error is now below 10%, as for any
other matrix. Adapters do the same.

**Other cases.** One row or column of each kind of matrix was multiplied by 100, before or after the calibration, in two families. The scalars' largest error was 0.022 standard deviations.
No other gradient's error exceeded 14%, except 21% for the bias of the norm before a saturated attention. Those layers' inputs are not quadratic, so they are not scaled.

**Cost.** Two passes over cached rows, in gated models only. Base SmolLM2 on Banking77 did not have the bug: that gradient's error went from 4.8 to 4.6%.

**Tests.** `test_tokens_with_huge_activations_of_a_gated_mlp_add_no_rounding_noise_to_gradients`. `test_degenerate_uploads_do_not_affect_the_other_steps_of_their_round` now also runs in the default
precision. There, a step's gradient depends on its microbatch through the shared scales, but degenerate neighbours changed it no more than honest ones: by 9 to 13% of an honest step's norm.
