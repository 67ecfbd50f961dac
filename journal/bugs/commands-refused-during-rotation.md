# Admin commands are refused during a secret rotation

- **Found by:** independent model-run check, operator1-5.
- **Symptom:** Once the coordinators' machines had run `secret commit`, `status` and `pair halt` failed on every machine that had
  not.
- **Cause:** `AdminClient` always used the token of the older secret.
- **Fix:** It has the token of each secret of its machine, and uses the next one after a 401, which has no effect.
- **Test:** `AdminTransportTest.shouldUseWhicheverSecretTheCoordinatorAccepts`.
