# A profile-guided build

[`bench/guided_build.py`](../bench/guided_build.py) makes one.
