# O6: the `alarm` metric lacked the alarm for lost data

- **Found by.** The model tester of operations.
- **Symptom.** `status` had a `storage` alarm, and the metric stayed 0.
- **Cause.** The repair round cached its status without those alarms.
- **Fix.** It adds them too.
- **Cost.** While data is lost, each round describes the loss.
- **Test.** `test_alarm_metric_has_each_kind_of_status`.
