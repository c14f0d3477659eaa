# Fixed: a noisy field could drop a good version

- **Found by:** a model that [checked the statistics](../check-the-judge.md) of the verdict on copies.
- **Cause:** Ten odd rounds decided even beside two rounds of noise. That happens once in 1,823 deploys for each field that is sometimes random, so a program with twenty would lose one deploy in a hundred.
- **Fix:** Each round of noise calls for two more.
- **Test:** `TestANoisyFieldDecidesLessThanOnceIn20000Deploys` computes the chance exactly.
