# `revoke-after` ignored its request body

- **Found by:** independent model-run check, admin-10.
- **Symptom:** `POST /v1/keys/0/revoke-after` with `{"account_id": 2}` revoked the keys of every account. `GET /v1/keys?account_id=2`
  listed every account's keys.
- **Cause:** `UnusedParameters` listed the routes without a body, and lacked three. It allowed a query on `GET`.
- **Fix:** it lists the routes with a body, so an omitted route refuses input instead of ignoring it. Every query is refused.
- **Test:** `CoordinatorServerTest.shouldAuthenticateAndValidateHttpRequests`.
