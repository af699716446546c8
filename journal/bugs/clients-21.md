# CLIENTS-21: an empty root password made root_password_file valid again

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** After `SET PASSWORD = PASSWORD('')`, the replaced password from the file logged in as `root`.
- **Cause.** An empty password is stored as no credentials, which for `root` means the file.
- **Fix.** The statement is refused while `root_password_file` is set. Storing a marker instead would lock `root` out of coordinators of older
  releases.
- **Cost.** None.
- **Test.** `AccountAccessTest.refusesReplacedInitialRootPassword`.
