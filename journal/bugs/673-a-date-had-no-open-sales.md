# 673. `/v1/till?date=` had lost its open sales
**State:** fixed. **Found by** a model, running a program for 0.4.0 against the API.

0.4.0 listed the open sales with every query. The till's days tied them to the open day, so another date had none. They belong to no day, and are listed with each again.

The test is `the_till_lists_its_open_sales_whatever_date_is_asked_for`.
