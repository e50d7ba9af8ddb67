# D8: a wrong admin token hung Disputes

- **Found by.** The model tester of the dashboard.
- **Symptom.** The page was still loading after 30 s.
- **Cause.** The admin token was sent with every POST, and `POST /dispute` answers 401 with `WWW-Authenticate: Basic`.
- **Fix.** A dispute sends no admin token.
- **Cost.** None.
- **Test.** `selection.test.js` in the browser tests.
