# A custom tag after a repeating group was rejected

- **Found by:** independent model-run check, fix-11 B
- **Symptom:** `453=1|...|7928=M` got a Reject.
- **Cause:** QuickFIX/J's group parser refuses a tag that its dictionary lacks.
- **Fix:** The parser's dictionary has the custom tags.
- **Test:** `IgnoredFieldsTest.shouldApplyACustomTagThatFollowsAGroup`
