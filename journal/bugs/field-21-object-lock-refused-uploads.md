# field-21: a bucket with Object Lock refused every upload

- **Found by** a tester (a model), with a stand-in that keeps to the rule which Amazon documents.
- **How it showed.** Once the bucket had a default retention, payments stopped after `at_risk`.
- **Cause.** Such a bucket takes only uploads with a checksum header, and the bank's had none.
- **Fix.** Each upload has `x-amz-checksum-sha256`. The library computes that hash for the signature anyway.
- **Test.** `an_upload_has_a_checksum`. SeaweedFS takes the header. Amazon's servers were not tried.
